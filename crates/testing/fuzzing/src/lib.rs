//! What must hold for any bytes given to each parser and decoder, with valid inputs to start from.
//!
//! No target may panic. Where bytes are accepted, a target also checks what that should mean: that
//! they read back the same, or that a simulator agrees. This crate's test mutates the seeds for a
//! few seconds, and `fuzz/run` hands the same targets to libFuzzer.

mod bytes;
mod consensus;
mod control;
mod import;
mod jobs;
mod lease;
mod log;
mod proofs;
mod replica;
mod sample;
mod script;
mod stored;
mod text;
mod zeros;

/// One parser or decoder, and its properties.
pub struct Target {
    /// The name that `fuzz/run` takes.
    pub name: &'static str,
    /// Panics if a property fails. Returns whether the input was accepted.
    pub run: fn(&[u8]) -> bool,
    /// Inputs that are accepted.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

macro_rules! targets {
    ($($module:ident::$name:ident: $seeds:ident),* $(,)?) => {
        &[$(Target { name: stringify!($name), run: $module::$name, seeds: $module::$seeds }),*]
    };
}

/// Every target.
pub const TARGETS: &[Target] = targets![
    text::qasm: qasm_seeds,
    text::angle: angle_seeds,
    text::rules: rules_seeds,
    text::image: image_seeds,
    text::quartz: quartz_seeds,
    text::lists: lists_seeds,
    text::manifest: manifest_seeds,
    bytes::program: program_seeds,
    bytes::rewrite: rewrite_seeds,
    proofs::proof: proof_seeds,
    proofs::carry: carry_seeds,
    proofs::verdict: verdict_seeds,
    zeros::zeros: zeros_seeds,
    zeros::zero_list: zero_list_seeds,
    replica::request: request_seeds,
    replica::response: response_seeds,
    lease::lease: lease_seeds,
    replica::peer: peer_seeds,
    replica::connection: connection_seeds,
    consensus::control_log: control_log_seeds,
    consensus::control_message: sample_messages,
    log::log: log_seeds,
    import::catalogue: catalogue_seeds,
    jobs::rewrites: rewrites_seeds,
    stored::stored: stored_seeds,
    control::snapshot: snapshot_seeds,
    control::proposal: proposal_seeds,
    control::control_call: call_seeds,
    control::member_file: sample_member_files,
    control::seats_file: sample_seats_files,
];
