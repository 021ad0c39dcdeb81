# Catch-up fetched each page many times

**Found by** a tester of the store.

**How it showed.** Behind 200 kB/s, 4.2 MB took 148 s and 30 MB.

**Cause.** The same page was asked for again on a timer, whether or not it was on its way.

**Fix.** A page is announced with its size. Its sender gets only probes, which queue behind the page and so show when it is lost. That case takes 26 s and 4.8 MB.

**Cost.** If a peer dies within a page, the next is asked after up to 32 s.

**Tests.** `each_page_is_fetched_about_once`, `lost_pages_are_asked_for_again_at_once`.
