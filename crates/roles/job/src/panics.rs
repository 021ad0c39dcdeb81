//! A steward or a worker that panics starts again. All that it holds can be recomputed, so a bug
//! there should cost a lease, and not the rest of the night.

use std::time::Duration;

use regraft_runtime::thread::catch_panic;

/// The pause before it starts again.
pub const AFTER_PANIC: Duration = Duration::from_secs(1);

/// Does `work`, or tells what its panic said.
pub fn survive<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    catch_panic(work).map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or_else(|| panic.downcast_ref::<&str>().copied());
        format!("a bug: {}", text.unwrap_or("no message"))
    })
}
