//! Exact angles.

use std::f64::consts::PI;

use proptest::prelude::*;
use regraft_circuit::codec::Reader;
use regraft_circuit::{Angle, AngleSum};
use regraft_qasm::read_angle;

fn angle(text: &str) -> Angle {
    read_angle(text).unwrap()
}

/// The text of one term of any kind.
fn term() -> impl Strategy<Value = String> {
    prop_oneof![
        (-40..40, 0..90).prop_map(|(k, j)| format!("{k}*pi/2^{j}")),
        (-40..40, 1..100).prop_map(|(k, d)| format!("{k}*pi/{d}")),
        (-40..40, 1..100).prop_map(|(k, d)| format!("{k}/{d}")),
        (-7.0..7.0).prop_map(|x: f64| format!("{x:?}")),
        (-7.0..7.0).prop_map(|x: f64| format!("{x:?}*pi")),
        (1..999, 0..1300).prop_map(|(k, e)| format!("{k}e-{e}")),
        (-3..3, "a|b|sqrt\\(2\\)|a\\*b|1/pi|cos\\(a\\+0\\.5\\)")
            .prop_map(|(k, x)| format!("{k}*{x}/2")),
    ]
}

fn sum() -> impl Strategy<Value = String> {
    prop::collection::vec(term(), 1..4).prop_map(|terms| terms.join("+"))
}

fn encoded(angle: &Angle) -> Vec<u8> {
    let mut bytes = Vec::new();
    angle.encode(&mut bytes);
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn arithmetic_modulo_a_turn_agrees_with_arithmetic_on_numbers(a in sum(), b in sum(), k in -9i64..9) {
        let (x, y) = (angle(&a), angle(&b));
        prop_assert_eq!(&x + &y, angle(&format!("{b}+{a}+2*pi")));
        prop_assert_eq!(&x - &y, angle(&format!("{a}-({b})")));
        prop_assert_eq!(x.times(k), angle(&format!("{k}*({a})")));
        prop_assert_eq!(&(&x + &y) - &y, x.clone());
        let error = (&x + &y).radians() - x.radians() - y.radians();
        prop_assert!((error / 2.0).sin().abs() < 1e-9);
        let mut total = AngleSum::default();
        [&x, &y, &x].into_iter().for_each(|angle| total.add(angle));
        prop_assert_eq!(total.total(), &x.times(2) + &y);
    }

    #[test]
    fn text_and_bytes_read_back(text in sum()) {
        let original = angle(&text);
        prop_assert_eq!(angle(&original.to_string()), original.clone());
        prop_assert!(!original.to_string().contains('^'));
        prop_assert_eq!(Angle::decode(&mut Reader::new(&encoded(&original))), Ok(original));
    }

    #[test]
    fn an_angle_has_one_encoding(text in sum(), position: prop::sample::Index, byte: u8) {
        let mut bytes = encoded(&angle(&text));
        *position.get_mut(&mut bytes) = byte;
        let mut reader = Reader::new(&bytes);
        if let Ok(decoded) = Angle::decode(&mut reader) {
            prop_assert_eq!(encoded(&decoded), &bytes[..bytes.len() - reader.rest().len()]);
            if let Ok(again) = read_angle(&decoded.to_string()) {
                prop_assert_eq!(again, decoded);
            }
        }
    }

    #[test]
    fn shadows_respect_sums_of_decimals_and_symbols(a in 0.001..7.0, b in 0.001..7.0, turns: u64) {
        let (x, y) = (angle(&format!("{a:?}+t/2")), angle(&format!("1/3-{b:?}/2-t")));
        let y = &y + &Angle::from_turns(turns);
        prop_assert_eq!((&x + &y).shadow(), x.shadow().wrapping_add(y.shadow()));
        prop_assert_eq!((-&x).shadow(), x.shadow().wrapping_neg());
        prop_assert_ne!(x.shadow() << 8, 0);
    }

    #[test]
    fn rounded_simple_multiples_of_pi_are_recognised(k in 1..300u32, m in 0..8u32, j in 0..200) {
        let odd = 2 * m + 1;
        let rounded = f64::from(k) * PI / f64::from(odd) / 2f64.powi(j);
        prop_assert_eq!(angle(&format!("{rounded:e}")), angle(&format!("{k}*pi/{odd}/2^{j}")));
    }
}

#[test]
fn dyadic_angles_take_the_fast_path() {
    assert_eq!(angle("-3*pi/4").as_turns(), Some(5 << 61));
    assert_eq!(angle("pi/3+pi/6").as_turns(), Some(1 << 62));
    assert_eq!((&angle("pi/2^64") + &angle("pi/2^64")).as_turns(), Some(1));
    assert!(angle("pi/3").times(6).is_zero());
    assert!(!angle("pi/2^80").is_zero());
    assert_eq!(encoded(&angle("pi/32")).len(), 1);
}

#[test]
fn angles_are_written_in_their_usual_form() {
    for text in [
        "0.0",
        "pi",
        "-pi/2",
        "3*pi/4",
        "2*pi/3",
        "-pi/3",
        "pi/5",
        "0.3",
        "-pi/2+0.3",
        "1.0/3.0",
        "1.5e-9",
    ] {
        assert_eq!(angle(text).to_string(), text);
    }
}

#[test]
fn a_decimal_only_near_a_multiple_of_pi_is_left_alone() {
    for text in ["0.7853981633974", "3.14159", "0.78539816339745"] {
        assert_eq!(angle(text).to_string(), text);
    }
}

#[test]
fn a_sum_that_lands_next_to_a_multiple_of_pi_reads_back_as_the_sum() {
    let total = &angle("0.3") + &angle("0.4853981633974483");
    assert_ne!(total, angle("pi/4"));
    assert_eq!(angle(&total.to_string()), total);
}

#[test]
fn lists_of_eighth_turns_hash_apart() {
    use std::hash::BuildHasher;
    let list = |code: u64| [0, 3, 6, 9].map(|shift| Angle::from_turns(code >> shift << 61));
    let hashes = (0..4096).map(|code| rustc_hash::FxBuildHasher.hash_one(list(code)));
    assert_eq!(std::collections::BTreeSet::from_iter(hashes).len(), 4096);
}

#[test]
fn just_the_sums_that_read_back_are_within_the_limits() {
    let symbols = |name| Vec::from_iter((0..5_001).map(|k| format!("{name}{k}"))).join("+");
    for (a, b, is_within) in [
        ("pi/3^12000", "pi/5^8000", false),
        ("1/3^12000", "1/7^8000", false),
        ("pi/3^12000", "pi/5^5000", true),
        ("pi/3^20660", "pi/2^60", false),
        ("pi/3^20600", "pi/2^60", true),
        (&symbols("a"), &symbols("b"), false),
    ] {
        let sum = &angle(a) + &angle(b);
        assert!(angle(a).is_within_limits() && angle(b).is_within_limits());
        assert_eq!(sum.is_within_limits(), is_within, "{a:.20} + {b:.20}");
        let mut bytes = Vec::new();
        sum.encode(&mut bytes);
        let read = [
            Angle::decode(&mut Reader::new(&bytes)).ok(),
            read_angle(&sum.to_string()).ok(),
        ];
        assert_eq!(
            read.iter().all(|read| read.as_ref() == Some(&sum)),
            is_within
        );
    }
}

#[test]
fn a_long_fraction_is_written_so_that_floats_can_hold_its_parts() {
    let mut sum = AngleSum::default();
    (1..1000).for_each(|k| sum.add(&angle(&format!("pi/{k}/{k}"))));
    let (sum, text) = (sum.total(), sum.total().to_string());
    assert_eq!(angle(&text), sum);
    let (numerator, denominator) = text.strip_suffix("*pi").unwrap().split_once('/').unwrap();
    let value = numerator.parse::<f64>().unwrap() / denominator.parse::<f64>().unwrap() * PI;
    assert!((value.sin() - sum.radians().sin()).abs() < 1e-12);
}

#[test]
fn zero_has_every_positive_power() {
    let read = |text: &str| read_angle(text).ok();
    for text in ["0.0^1.5", "0^pi", "0^(1/3)"] {
        assert_eq!(read(text), read("0"), "{text}");
    }
    assert_eq!(read("0^(-1.5)"), None);
}

#[test]
fn a_negative_number_has_every_whole_power() {
    for exponent in [16, 17, 18, -17] {
        let angle = read_angle(&format!("(2-pi)^{exponent}")).unwrap();
        let value = (2.0 - std::f64::consts::PI).powi(exponent);
        assert!(
            ((angle.radians() - value) / 2.0).sin().abs() < 1e-9,
            "{exponent}"
        );
    }
}
