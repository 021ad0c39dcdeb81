//! The signals that ask a client to stop.

use nix::sys::signal::SIGHUP;
use nix::sys::signal::SigHandler::SigIgn;
use tokio::signal::unix::{SignalKind, signal};

/// What a shell reports for a program that Ctrl-C ended.
pub const EXIT_INTERRUPTED: u8 = 130;

/// Ends at Ctrl-C, a hangup or a scheduler's request to terminate. Those no longer end the process.
pub fn interruption() -> std::io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    // SAFETY: no handler is installed, and there is none yet to replace.
    let inherited = unsafe { nix::sys::signal::signal(SIGHUP, SigIgn) }?;
    // Whoever ignores it, as `nohup` does, wants the job to go on.
    let hangup = (!matches!(inherited, SigIgn)).then(|| signal(SignalKind::hangup()));
    let mut hangup = hangup.transpose()?;
    let mut next = async move || {
        tokio::select! {
            Some(()) = async { hangup.as_mut()?.recv().await } => {}
            Some(()) = interrupt.recv() => {}
            Some(()) = terminate.recv() => {}
            else => std::future::pending().await,
        }
        crate::outlet::hurry();
    };
    Ok(async move {
        next().await;
        tokio::spawn(async move {
            loop {
                next().await;
            }
        });
    })
}
