use regraft_store::StartId;

use super::*;

/// A letter for each seat, as in the drawing: `m`onday's, `t`uesday's, `n`ow's, `e`mpty, or `-` for one that
/// is not heard. `b` is now's, from just before it would have got its tombstone. Capitals show that they are copies.
fn disks(letters: &str) -> Vec<Testimony> {
    let disk = |(seat, letter): (u8, char)| {
        let (starts, deleted): (&[u64], _) = match letter.to_ascii_lowercase() {
            'm' => (&[0], None),
            't' => (&[0, 1], Some("A")),
            'n' => (&[0, 2], Some("B")),
            'b' => (&[0, 2], None),
            'e' => (&[], None),
            _ => return None,
        };
        let of_all = |&start| {
            (0..5).map(move |seat| Stream {
                seat: Seat(seat),
                start: StartId(start),
            })
        };
        Some(Testimony {
            seat: Seat(seat),
            provenance: match letter {
                'e' => Provenance::New,
                'A'..='Z' => Provenance::Copy,
                _ => Provenance::Original,
            },
            is_damaged: false,
            starts: starts.iter().flat_map(of_all).collect(),
            deleted: deleted.map(String::from).into_iter().collect(),
            undeleted: BTreeMap::new(),
        })
    };
    (0..).zip(letters.chars()).filter_map(disk).collect()
}

fn deleted(letters: &str) -> String {
    deleted_jobs(&disks(letters)).into_iter().collect()
}

#[test]
fn two_folders_of_any_kind_bring_no_tombstone_and_undo_none() {
    for first in "mMtTe-".chars() {
        for second in "mMtTe-".chars() {
            let letters = format!("nnn{first}{second}");
            assert!(are_enough(&disks(&letters), 5), "{letters}");
            assert_eq!(deleted(&letters), "B", "{letters}");
        }
    }
}

#[test]
fn one_original_bears_out_a_tombstone_and_denies_one() {
    for letters in ["nbb--", "nbbMM", "nbbmm", "nnTTT", "NNNee", "NNeee"] {
        assert_eq!(deleted(letters), "B", "{letters}");
    }
    for letters in ["MMMTT", "mmmtt"] {
        assert_eq!(deleted(letters), "", "{letters}");
    }
}

#[test]
fn silent_empty_and_old_disks_all_count_as_lost() {
    for letters in ["nnn--", "NNN--", "nnne-", "neeee", "eeeee", "nn-", "n"] {
        assert!(are_enough(&disks(letters), letters.len()), "{letters}");
    }
    for letters in ["nn---", "nne--", "nnM--", "nnm--", "nnee-", "eeee-", "ne-"] {
        assert!(!are_enough(&disks(letters), letters.len()), "{letters}");
    }
}

#[test]
fn an_undeletion_outdoes_the_tombstone_of_a_node_that_was_down() {
    for (letters, stands) in [("bbbbn", ""), ("BBBBN", ""), ("bbb-n", ""), ("Bnnnn", "B")] {
        let mut disks = disks(letters);
        for disk in disks.iter_mut().filter(|it| it.deleted.is_empty()) {
            disk.undeleted.insert("B".into(), 1);
        }
        assert_eq!(String::from_iter(deleted_jobs(&disks)), stands, "{letters}");
    }
}
