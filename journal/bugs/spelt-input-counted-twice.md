# The report and `verify` counted a spelt input differently

**Found by** a reading of the journal.

**How it showed.** Under `rz-sx-x-cz`, the report's `before.gates` was 1,546 where `verify` said 1,552.

**Cause.** A proof held only the lemmas that spelling its result had used, so `verify` spelt the input with fewer.

**Fix.** A proof holds all that the spelling may use (`38c9af1`). The two counts agree on eight of Nam's circuits, with both built-in libraries that spell.

**Test.** `the_report_and_verify_count_a_spelt_input_alike`.
