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

/// All the sections of a file, and what is wrong with it.
fn parse(bytes: &[u8], rules: &RulesChoice) -> (Sections, Option<&'static str>) {
    let ((mut packed, mut flaw), mut sections) = (split(bytes, rules), Sections::new());
    while let Some(&(library, _)) = packed.first() {
        flaw = flaw.or(unpack(library, rules, &mut packed, &mut sections));
    }
    (sections, flaw)
}

fn rewrites_in(path: &Path) -> Vec<Arc<Rewrite>> {
    let (sections, _) = parse(&read(path).unwrap(), &RulesChoice::Auto);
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

/// Distinct rewrites that take at least so many `bytes`, and name all of the lemmas. They do not hold.
fn bulky_rewrites(library: &Library, bytes: usize) -> Vec<Arc<Rewrite>> {
    let lemmas = library.listed_rules().len() as u32..library.rules().len() as u32;
    let mut steps = lemmas.cycle().map(|rule| Step {
        rule: RuleIx(rule),
        anchor: 0,
    });
    let instance = |rule: &Rule, turns| rule.instance(&[turns; 8].map(Angle::from_turns));
    let has_an_angle = |rule: &&Rule| instance(rule, 1) != instance(rule, 2);
    let rule = library.rules().iter().find(has_an_angle).unwrap();
    let (mut rewrites, mut taken) = (Vec::new(), 0);
    while taken < bytes {
        let [before, after] = instance(rule, taken as u64 + 1);
        let rewrite = Rewrite::new(before, after, steps.by_ref().take(10_000).collect()).unwrap();
        taken += encoded(&rewrite).unwrap().len();
        rewrites.push(Arc::new(rewrite));
    }
    rewrites
}

#[test]
fn a_file_past_64_mib_opens_and_is_saved_with_16_mib_for_each_library() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("rewrites");
    let libraries = Library::builtin_names().map(|it| Library::named(it).unwrap());
    let sections = Vec::from_iter(libraries.map(|it| file_of(&it, &bulky_rewrites(&it, 17 << 20))));
    let (count, bytes) = (sections.len(), joined(sections));
    assert!(bytes.len() > 64 << 20);
    std::fs::write(&path, bytes).unwrap();
    let mut learned = Learned::load(&path, &RulesChoice::Auto).unwrap();
    for name in Library::builtin_names() {
        learned.check(&Checker::new(Library::named(name).unwrap()), || false);
    }
    assert_eq!(learned.flaw, None);
    learned.save(Earnings::default(), || true).unwrap();

    let bytes = read(&path).unwrap();
    let mut reader = Reader::new(&bytes[MAGIC_OF_SEVERAL.len()..]);
    for _ in 0..count {
        let size = reader.bytes().unwrap().len();
        assert!((15 << 20..=16 << 20).contains(&size), "{size}");
    }
}

#[test]
fn the_rewrites_of_a_library_that_no_input_has_are_passed_on_undecoded() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("rewrites");
    let [used, unused] = ["h-x-rz-cx", "rz-sx-x-cx"].map(|it| Library::named(it).unwrap());
    // Decoding would leave each rewrite only once.
    let twice = |rule| file_of(&unused, &[rule; 2].map(|it| step_by(&unused, RuleIx(it))));
    for saved_meanwhile in [0, 1] {
        std::fs::write(&path, twice(0)).unwrap();
        let learned = Learned::load(&path, &RulesChoice::Auto).unwrap();
        std::fs::write(&path, twice(saved_meanwhile)).unwrap();
        learned.save(earned_by(&used, 0), || true).unwrap();
        let (packed, flaw) = split(&read(&path).unwrap(), &RulesChoice::Auto);
        assert_eq!((packed.len(), flaw), (2, None));
        assert!(packed.contains(&(unused.listed_id(), twice(saved_meanwhile))));
    }
}

#[test]
fn what_is_sent_to_nodes_has_the_rewrites_whether_or_not_they_were_decoded() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("rewrites");
    let libraries = ["h-x-rz-cx", "rz-sx-x-cx"].map(|it| Library::named(it).unwrap());
    let section = |it: &Arc<Library>| file_of(it, &[step_by(it, RuleIx(0))]);
    std::fs::write(&path, joined(libraries.iter().map(section).collect())).unwrap();
    let (mut learned, checkers) = (
        Learned::load(&path, &RulesChoice::Auto).unwrap(),
        libraries.map(Checker::new),
    );
    for decoded in &checkers {
        for checker in &checkers {
            assert_eq!(usable_in(&learned.encoded(), checker, || true).len(), 1);
        }
        learned.check(decoded, || true);
    }
}
