# An upload that came too late is called finished

**Found by** a model, in a Python test whose job began too late.

**Symptom.** `submit` refuses an input with "the circuit has finished". The circuit was never searched, and the words do not name `--time`.

**Cause.** Control fails an unsent circuit at its job's deadline. It refuses a later upload as it does any command for a circuit that has ended, and the client passes those words on.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** None, since the upload must pass the client's own check of the time, and then miss control's. The Python tests take those words for a late set-up.
