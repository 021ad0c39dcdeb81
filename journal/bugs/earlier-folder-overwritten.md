# A rerun replaced an earlier release's cheaper result, and its annotated page

**Found by** testers of the clients and of the files.

**How it showed.** With `bit z;` in the input, `optimize` set aside a cheaper result of `e74ece1` that `verify` accepts, and wrote a worse one. Text added inside that release's `report.html` was lost with no copy.

**Cause.** Only `verify` tried the released reading of the input. And an earlier page has no hash, so only its ends were judged.

**Fix.** A pair that does not verify is judged again by the released reading, if that gives another program, and is then kept or written anew like any other. A page with no hash is copied to `report.html.earlier-1` first.

**Cost.** The input is read once more when the earlier pair is not its own. The first run into an earlier release's folder leaves one copy and one warning.

**What lost.** Refusing to start on a page with no hash: it would stop every night's job at the upgrade.

**Tests.** `a_cheaper_result_of_the_input_as_an_earlier_release_read_it_is_kept`, `an_earlier_releases_page_is_copied_once`.
