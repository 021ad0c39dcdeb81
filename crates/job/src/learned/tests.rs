use regraft_circuit::Angle;

use super::*;

#[test]
fn rewrites_keep_their_lemmas_in_a_later_edition() {
    let (earlier, rule) = (Library::builtin(), "x 0 -> x 0; x 0; x 0; x 0; x 0\n");
    let later = Library::parse(&format!("{}{rule}", earlier.listed().text())).unwrap();
    let fusion = earlier.fusions().last().unwrap();
    let [before, after] = earlier.rule(fusion).unwrap().instance(&[Angle::ZERO; 8]);
    let step = Step {
        rule: fusion,
        anchor: 0,
    };
    let rewrite = Arc::new(Rewrite::new(before, after, vec![step]).unwrap());
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("rewrites");
    std::fs::write(&path, file_of(&earlier, std::slice::from_ref(&rewrite))).unwrap();
    let later = Checker::new(Arc::new(later.with_lemmas()));
    let loaded = (Learned::load(&path, &RulesChoice::Named(later.library().clone())).unwrap())
        .check(&later, || true);
    assert_eq!(loaded[0].id(), rewrite.id());
    assert_ne!(loaded[0].steps(), rewrite.steps());
}

/// The rewrite that takes one step by `rule`.
fn step_by(library: &Library, rule: RuleIx) -> Arc<Rewrite> {
    let [before, after] = library.rule(rule).unwrap().instance(&[Angle::ZERO; 8]);
    Arc::new(Rewrite::new(before, after, vec![Step { rule, anchor: 0 }]).unwrap())
}

#[test]
fn rewrites_that_there_is_no_time_to_check_are_not_used_and_not_lost() {
    let (library, folder) = (Library::builtin(), tempfile::tempdir().unwrap());
    let (path, checker) = (
        folder.path().join("rewrites"),
        Checker::new(library.clone()),
    );
    let file = file_of(&library, &[step_by(&library, RuleIx(0))]);
    std::fs::write(&path, &file).unwrap();
    let mut learned = Learned::load(&path, &RulesChoice::Auto).unwrap();
    assert!(learned.check(&checker, || false).is_empty());
    learned.save(Earnings::default(), || true).unwrap();
    assert_eq!(std::fs::read(&path).unwrap(), file);
    assert_eq!(folder.path().read_dir().unwrap().count(), 1);
}

#[test]
fn runs_that_share_a_file_keep_what_each_other_learned() {
    let (library, folder) = (Library::builtin(), tempfile::tempdir().unwrap());
    let path = folder.path().join("rewrites");
    let runs = (0..6).map(|rule| (rule, Learned::load(&path, &RulesChoice::Auto).unwrap()));
    std::thread::scope(|scope| {
        for (rule, learned) in Vec::from_iter(runs) {
            let library = &library;
            scope.spawn(move || learned.save(earned_by(library, rule), || true).unwrap());
        }
    });
    let saved = rewrites_in(&path);
    for rule in (0..6).map(RuleIx) {
        let id = step_by(&library, rule).id();
        assert!(saved.iter().any(|it| it.id() == id), "{rule:?} is lost");
    }
    assert_eq!(folder.path().read_dir().unwrap().count(), 1);
}

#[test]
fn a_run_that_starts_from_nothing_keeps_time_back_for_what_others_save() {
    let folder = tempfile::tempdir().unwrap();
    let learned = Learned::load(&folder.path().join("rewrites"), &RulesChoice::Auto);
    assert!(learned.unwrap().saving_time() >= MERGING_TIME);
}

#[test]
fn a_run_saves_beside_a_file_that_a_stopped_process_holds() {
    let (library, folder) = (Library::builtin(), tempfile::tempdir().unwrap());
    let path = folder.path().join("rewrites");
    let learned = Learned::load(&path, &RulesChoice::Auto).unwrap();
    let _held = Lock::try_take(&Lock::path_for(&path)).unwrap();
    learned.save(earned_by(&library, 0), || true).unwrap();
    let count = |path: &Path| rewrites_in(path).len();
    assert_eq!(count(&path), 0);
    assert_eq!(count(&path.with_extension("unmerged-1")), 1);
}

#[test]
fn a_run_waits_for_the_file_while_others_take_their_turns() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("rewrites");
    let held = std::cell::Cell::new(Lock::try_take(&Lock::path_for(&path)).unwrap());
    let (began, saves) = (Instant::now(), std::cell::Cell::new(0));
    let has_time = || {
        saves.set(saves.get() + 1);
        std::fs::write(&path, "x".repeat(saves.get())).unwrap();
        if began.elapsed() > LOCK_WAIT + Duration::from_secs(1) {
            held.take();
        }
        true
    };
    assert!(lock(&path, has_time).unwrap().is_some());
}

#[test]
fn a_run_that_is_out_of_time_does_not_wait_for_the_file() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("rewrites");
    let held = std::cell::Cell::new(Lock::try_take(&Lock::path_for(&path)).unwrap());
    let began = Instant::now();
    // A run that went on waiting would get it.
    let has_time = || {
        if began.elapsed() > LOCK_WAIT / 2 {
            held.take();
        }
        false
    };
    assert!(lock(&path, has_time).unwrap().is_none());
}

fn earned_by(library: &Library, rule: u32) -> Earnings {
    let rewrite = step_by(library, RuleIx(rule));
    let earned = [(rewrite.id(), (1, encoded(&rewrite).unwrap()))];
    Earnings([(library.listed_id(), earned.into())].into())
}

fn rewrites_in(path: &Path) -> Vec<Arc<Rewrite>> {
    let sections = Learned::load(path, &RulesChoice::Auto).unwrap().earlier;
    sections.into_values().flat_map(|it| it.rewrites).collect()
}

#[test]
fn each_library_gets_its_own_rewrites_back_and_any_cut_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let (path, rules) = (folder.path().join("rewrites"), RulesChoice::Auto);
    let libraries = ["rz-sx-x-ecr", "rz-sx-x-cx"].map(|it| Library::named(it).unwrap());
    for (library, rule) in libraries.iter().zip(2..) {
        let learned = Learned::load(&path, &rules).unwrap();
        learned.save(earned_by(library, rule), || true).unwrap();
    }
    let bytes = std::fs::read(&path).unwrap();
    let (sections, flaw) = parse(&bytes, &rules);
    assert_eq!(flaw, None);
    for (library, rule) in libraries.iter().zip(2..) {
        let ids = Vec::from_iter(
            sections[&library.listed_id()]
                .rewrites
                .iter()
                .map(|it| it.id()),
        );
        assert_eq!(ids, [step_by(library, RuleIx(rule)).id()]);
    }
    for end in MAGIC.len() + 1..bytes.len() {
        let (sections, flaw) = parse(&bytes[..end], &rules);
        assert!(flaw == Some(DAMAGED) || sections.len() == 1, "{end}");
    }
}

#[test]
fn a_rewrite_that_makes_a_gate_which_no_result_may_hold_is_left_out() {
    let text = "regraft-rules 1\ngate rz cost 0\ngate sx cost 0\ngate cz cost 1\n\
                    define x = sx 0; sx 0\nsx 0; sx 0 -> x 0\n";
    let library = Arc::new(Library::parse(text).unwrap());
    let file = file_of(&library, &[step_by(&library, RuleIx(0))]);
    let (sections, flaw) = parse(&file, &RulesChoice::Named(library.clone()));
    assert!(sections[&library.listed_id()].rewrites.is_empty() && flaw == Some(UNUSABLE));
}
