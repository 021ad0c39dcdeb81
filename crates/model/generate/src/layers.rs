//! Lists a circuit layer by layer: by the earliest time at which each gate can run.

use std::convert::Infallible;

use regraft_circuit::{Circuit, Gate, Gates, SlicedCircuit};

/// Gives the layer of each gate of `circuit` in turn, in whatever time order they come.
fn clock(circuit: &SlicedCircuit) -> impl FnMut(&Gate) -> u32 + use<> {
    let mut busy_until = vec![0; circuit.width() as usize];
    move |gate| {
        let wires = || gate.wires().iter().map(|&wire| wire as usize);
        let layer = wires().map(|wire| busy_until[wire]).fold(0, u32::max);
        wires().for_each(|wire| busy_until[wire] = layer + 1);
        layer
    }
}

/// The gates of one layer keep their order. A packed circuit is sorted in bands of about `band_gates`.
pub(crate) fn by_layer(circuit: SlicedCircuit, band_gates: usize) -> SlicedCircuit {
    let mut layer = clock(&circuit);
    let mut sorted = |band: SlicedCircuit| {
        let Circuit { wires, gates } = &*band.whole();
        let mut order = Vec::from_iter(gates.iter().map(&mut layer).zip(0_u32..));
        order.sort_unstable();
        let gates = order.iter().map(|&(_, at)| gates[at as usize].clone());
        Circuit {
            wires: *wires,
            gates: gates.collect(),
        }
    };
    if !circuit.is_packed() {
        return sorted(circuit).into();
    }
    let bands = bands(circuit, band_gates).into_iter();
    SlicedCircuit::joined(bands.map(|band| SlicedCircuit::packed(&sorted(band))))
}

/// Runs of layers, each of at most so many `gates` or else one layer.
fn bands(circuit: SlicedCircuit, gates: usize) -> Vec<SlicedCircuit> {
    // Layers are counted so many together, since a narrow circuit has nearly as many as it has gates.
    let stride = (gates / circuit.width() as usize).max(1);
    let (mut layer, mut sizes) = (clock(&circuit), Vec::new());
    circuit.each_gate(|gate| {
        let at = layer(gate) as usize / stride;
        sizes.resize(sizes.len().max(at + 1), 0);
        sizes[at] += 1;
    });
    let (mut band_of, mut band, mut filled) = (Vec::new(), 0, 0);
    for size in sizes {
        if filled + size > gates {
            (band, filled) = (band + 1, 0);
        }
        filled += size;
        band_of.push(band);
    }
    let mut layer = clock(&circuit);
    let label = |gate: &Gate| Ok::<_, Infallible>(band_of[layer(gate) as usize / stride]);
    let Ok(bands) = circuit.distribute(band + 1, label);
    bands
}
