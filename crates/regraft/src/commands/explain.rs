//! `regraft explain`.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::anyhow;
use regraft_check::{
    Checker, ProofError, edition_for, eras_of, explain, explain_lemma, library_of, lowering_for,
    placed_by, proofs_in, reduced_by,
};
use regraft_circuit::Gates;
use regraft_client::bytes_of;
use regraft_qasm::{KeptGates, Program, read_qasm_as_in};
use regraft_rules::RulesChoice;

use super::verify::{EXIT_INVALID, complain};
use crate::outlet::Stdout;

#[derive(clap::Args)]
pub struct Args {
    /// The circuit that was optimised
    input: PathBuf,
    /// The proof that came with its result
    proof: PathBuf,
    /// Which diff of the proof, counted from 0
    #[arg(long, value_name = "N", default_value_t = 0)]
    diff: usize,
    /// Show the steps of this lemma instead, by the number that a diff's steps give it
    #[arg(long, value_name = "N", conflicts_with = "diff")]
    lemma: Option<u32>,
    /// The rule library that the job used: a file, or the name of a built-in one. With `auto`, the
    /// built-in one that the proof names
    #[arg(long, value_name = "FILE|NAME|auto", default_value = "auto")]
    rules: PathBuf,
    /// The gates that the job kept whole
    #[arg(long, value_name = "LIST")]
    keep_gates: Option<KeptGates>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let rules = RulesChoice::resolve(&args.rules)?;
    let file = bytes_of(&args.proof)?;
    let proof = proofs_in(&file).next().unwrap_or_default();
    let library = edition_for(rules.for_proof(library_of(proof)), proof);
    let (source, lowering) = (bytes_of(&args.input)?, lowering_for(&library, proof));
    let source = (args.keep_gates.unwrap_or_default().imposed_on(&source)?).unwrap_or(source);
    let checker = Checker::new(library);
    let explained = |mut input: Program| {
        if let Some(reduced) = reduced_by((&lowering, &input), (proof, None))? {
            input.circuit = reduced.program.circuit.whole().into_owned();
        }
        let input = placed_by(&checker, &input, proof)?.map_or(input, |it| it.program);
        let wire_name = |wire| input.frame.wire_name(wire).unwrap_or_default();
        match args.lemma {
            Some(number) => explain_lemma(&checker, &input.circuit, proof, number),
            None => explain(&checker, &input.circuit, proof, args.diff, wire_name),
        }
    };
    let mut text = Err(ProofError::OtherInput);
    for &era in eras_of(proof) {
        if matches!(text, Err(ProofError::OtherInput)) {
            let read = read_qasm_as_in(&source, lowering.gate_set(), era);
            let (input, _) = read.map_err(|error| anyhow!("{}: {error}", args.input.display()))?;
            text = explained(input);
        }
    }
    match text {
        Ok(text) => {
            writeln!(Stdout, "{text}")?;
            Ok(ExitCode::SUCCESS)
        }
        Err(error @ (ProofError::NoSuchDiff(_) | ProofError::NoSuchLemma { .. })) => {
            Err(error.into())
        }
        Err(error) => {
            complain(&error);
            Ok(EXIT_INVALID.into())
        }
    }
}
