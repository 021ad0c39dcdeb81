#![allow(missing_docs, unused, clippy::all)]
use regraft_scout::*; use regraft_circuit::{Circuit, Gate, Op, Kind};
pub fn read(path: &str) -> (usize, Vec<Part>) {
    let text = std::fs::read_to_string(path).unwrap();
    let mut ax: Vec<[u8; 2]> = vec![]; // start axes of the present X and Z
    let mut parts = vec![];
    for line in text.lines() {
        let qs: Vec<u32> = line.split('[').skip(1).filter_map(|s| s.split(']').next()?.parse().ok()).collect();
        if line.starts_with("qreg") { ax = vec![[1, 2]; qs[0] as usize]; }
        else if line.starts_with("h ") { ax[qs[0] as usize].swap(0, 1) }
        else if line.starts_with("cx ") { parts.push(Part::Entangler([qs[0], qs[1]], [ax[qs[0] as usize][1], ax[qs[1] as usize][0]])) }
        else if line.starts_with("rz(") {
            let a = &line[3..line.rfind(')').unwrap()];
            let a = a.trim_start_matches('-');
            let w = &mut ax[qs[0] as usize];
            if a == "pi" || a == "0" {} else if a == "pi/2" || a == "3*pi/2" { w[0] ^= w[1] } else { parts.push(Part::Rotation(qs[0], w[1])) }
        }
    }
    (ax.len(), parts)
}
pub fn cost(p: &[Part]) -> usize { p.iter().filter(|it| it.is_entangler()).count() }
pub fn whole(wires: usize, parts: &[Part]) -> Region {
    Region { wires: vec![Stretch::default(); wires], parts: (1..).zip(parts.iter().copied()).collect(), neighbours: None }
}
fn pieces(wires: usize, parts: &[Part], size: usize, seed: u64) -> Vec<Vec<usize>> {
    let gates = parts.iter().map(|p| match *p { Part::Entangler([a, b], _) => Gate::two(Op::plain(Kind(0)), a, b), Part::Rotation(a, _) => Gate::one(Op::plain(Kind(1)), a) }).collect();
    let c = Circuit { wires: wires as u32, gates };
    let n = cost(parts).div_ceil(size); let each = parts.len() / n;
    let off = if n > 1 { (seed.wrapping_mul(0x9e3779b97f4a7c15) >> 40) as usize % each } else { 0 };
    let mut ends: Vec<usize> = (1..n).map(|i| i * each + off - each / 2).collect(); ends.push(parts.len());
    let mut all = vec![vec![]; n];
    for (at, r) in regraft_extract::partition(&c, &ends, seed).into_iter().enumerate() { all[r as usize].push(at) }
    all
}
pub fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (wires, start) = read(&args[1]);
    let seed = knob("SEED", 1.0) as u64;
    let mut scout = Scout::new(seed);
    let first = cost(&start);
    print!("{} {first}:", &args[1].rsplit('/').next().unwrap()[..7]);
    // passes joined by +: length,heat factor,permuting,piece,focus
    for specs in &args[2..] {
        let mut parts = start.clone(); let mut promise = vec![0f32; parts.len()];
        let (mut saved, mut steps) = (0, 0);
        let t = std::time::Instant::now();
        print!(" [");
        for (pass, spec) in specs.split('+').enumerate() {
            let f: Vec<&str> = spec.split(',').collect();
            let (len, heat): (f32, f32) = (f[0].parse().unwrap(), f[1].parse().unwrap());
            let size = f.get(3).map_or(1 << 20, |it| it.parse().unwrap());
            let focus: f32 = f.get(4).map_or(0.0, |it| it.parse().unwrap());
            let (mut out, mut next) = (vec![], vec![]);
            let all = pieces(wires, &parts, size, seed * 100 + pass as u64);
            let mean = promise.iter().sum::<f32>() / promise.len() as f32 + 1e-9;
            let own = |p: &Vec<usize>| p.iter().map(|&i| promise[i]).sum::<f32>() / p.len() as f32;
            let weight = |p: &Vec<usize>| (own(p) / mean + 0.2).powf(focus);
            let cxs = |p: &Vec<usize>| p.iter().filter(|&&i| parts[i].is_entangler()).count() as f32;
            let norm = all.iter().map(|p| weight(p) * cxs(p)).sum::<f32>() / cost(&parts) as f32;
            for piece in &all {
                let mut names = vec![]; let mut dense = vec![u32::MAX; wires];
                for &i in piece { for &w in parts[i].wires() { if dense[w as usize] == u32::MAX { dense[w as usize] = names.len() as u32; names.push(w) } } }
                let old: Vec<Part> = piece.iter().map(|&i| parts[i].renamed(|w, a| (dense[w as usize], a))).collect();
                let (region, cx) = (whole(names.len(), &old), cost(&old));
                let mut course = Course::new((len * weight(piece) / norm * cx as f32) as u64, cx);
                course.heat *= heat;
                course.permuting = match f[2] { "n" => Permuting::Never, "u" => Permuting::Undone, "i" => Permuting::Undoing, _ => Permuting::Kept };
                let mut trek = Trek::new(&region, course);
                while !trek.is_over() { steps += trek.advance(&mut scout); }
                if f[2] == "k" { print!("k{} ", cx as i64 - trek.cost() as i64); out.extend(piece.iter().map(|&i| parts[i])); next.resize(out.len(), 0.0); continue; }
                let raw = trek.finish(); let was = cost(&raw).min(cx);
                let mut new = sifted(&region, raw);
                if cost(&new) > cx { new = old.clone() }
                saved += was - cost(&new);
                let gain = (cx - cost(&new)) as f32 / cx as f32;
                // Local Cliffords at the ends are lost, so later axes must be renamed.
                let local = |ps: &[Part]| { let mut h: Vec<[u64; 4]> = (0..names.len() as u64).map(|w| { let m = |x: u64| { let x = (x + 77).wrapping_mul(0x9e3779b97f4a7c15); let x = (x ^ x >> 29).wrapping_mul(0xbf58476d1ce4e5b9); (x ^ x >> 32).wrapping_mul(0x94d049bb133111eb) }; let (x, z) = (m(2 * w), m(2 * w + 1)); [0, x, z, x ^ z] }).collect();
                    for p in ps { if let Part::Entangler(w, a) = *p { let k = [0, 1].map(|s| h[w[s] as usize][a[s] as usize]); for s in 0..2 { for o in 1..4 { if o != a[s] as usize { h[w[s] as usize][o] ^= k[1 - s] } } } } } h };
                let (ho, hn) = (local(&old), local(&new));
                out.push(Part::Rotation(u32::MAX, 0)); out.pop();
                MAPS.with_borrow_mut(|m| { if m.len() != wires { *m = vec![[0, 1, 2, 3]; wires] }
                    out.extend(new.iter().map(|p| p.renamed(|w, a| (names[w as usize], m[names[w as usize] as usize][a as usize]))));
                    for (w, &name) in names.iter().enumerate() { let o = m[name as usize]; m[name as usize] = [0, 1, 2, 3].map(|a| o[hn[w].iter().position(|&x| x == ho[w][a]).expect("equal")]); } });
                next.resize(out.len(), 0.3 * own(piece) + gain);
            }
            MAPS.with_borrow_mut(|m| m.clear());
            (parts, promise) = (out, next);
            print!("{} ", first - cost(&parts));
        }
        print!("s{saved} {:.0}s]", t.elapsed().as_secs_f32());
    }
    println!();
}
thread_local! { static MAPS: std::cell::RefCell<Vec<[u8; 4]>> = Default::default(); }
