//! Small programs on simulated machines, which must meet what they would on real ones.

use std::collections::BTreeSet;
use std::fs::File;
use std::future::pending;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use regraft_runtime::collections::HashSet;
use regraft_runtime::fs::{sync_all, sync_data};
use regraft_runtime::net::{TcpListener, TcpStream};
use regraft_runtime::random::random_range;
use regraft_runtime::sync::{Condvar, Mutex};
use regraft_runtime::task::{spawn, spawn_blocking};
use regraft_runtime::thread;
use regraft_simulator::{Cut, Hardware, Image, MachineId, World, elapsed, record};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

type Log<T> = Arc<Mutex<Vec<T>>>;

/// A machine that runs `program`, and stays up afterwards.
fn add<T: 'static, F: Future<Output = Result<()>> + 'static>(
    world: &mut World,
    name: &str,
    program: impl Fn(PathBuf, Log<T>) -> F + 'static,
) -> (MachineId, Log<T>) {
    let log = Log::default();
    let shared = log.clone();
    let machine = world.add(name, Hardware::default(), move |folder| {
        let main = program(folder, shared.clone());
        async {
            main.await?;
            pending().await
        }
    });
    (machine.unwrap(), log)
}

#[test]
fn a_seed_decides_the_order_of_threads_tasks_selects_and_maps() {
    let run = |seed| {
        let mut world = World::new(seed, ms(5)).unwrap();
        let (_, log) = add(&mut world, "a", async |_, log: Log<u32>| {
            for number in HashSet::from_iter(0..20) {
                let (for_thread, for_task) = (log.clone(), log.clone());
                thread::spawn("", move || {
                    thread::sleep(ms(random_range(0..3)));
                    for_thread.lock().push(number);
                })?;
                spawn(async move {
                    let branch = tokio::select! { () = async {} => 100, () = async {} => 200 };
                    for_task.lock().push(branch + number);
                });
            }
            Ok(())
        });
        world.run_for(ms(20)).unwrap();
        assert_eq!(log.lock().len(), 40);
        record(&*log.lock());
        world.trace_hash()
    };
    assert_eq!(run(1), run(1), "is `--cfg tokio_unstable` among the flags?");
    assert_ne!(run(1), run(2));
}

#[test]
fn a_pause_stops_tasks_and_threads_but_not_their_clock() -> Result<()> {
    let mut world = World::new(0, ms(5))?;
    let (machine, log) = add(&mut world, "a", async |_, log: Log<Duration>| {
        let (began, shared) = (tokio::time::Instant::now(), log.clone());
        thread::spawn("", move || {
            thread::sleep(ms(50));
            shared.lock().push(began.elapsed());
        })?;
        spawn(async move {
            sleep(ms(50)).await;
            log.lock().push(began.elapsed());
        });
        Ok(())
    });
    world.run_for(ms(20))?;
    world.set_paused(machine, true);
    world.run_for(ms(980))?;
    assert!(log.lock().is_empty());
    world.set_paused(machine, false);
    world.step()?;
    assert_eq!(*log.lock(), [ms(1_000); 2]);
    Ok(())
}

#[test]
fn a_loss_of_power_keeps_what_was_synced_and_may_take_the_rest() -> Result<()> {
    let (mut contents, mut names) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..100 {
        let mut world = World::new(seed, ms(5))?;
        let (machine, _) = add(&mut world, "a", async |folder, _: Log<()>| {
            let mut file = File::create(folder.join("anchored"))?;
            file.write_all(b"old")?;
            sync_data(&file)?;
            sync_all(&File::open(&folder)?)?;
            file.write_all(b"er")?;
            Ok(sync_data(&File::create(folder.join("loose"))?)?)
        });
        world.run_for(ms(5))?;
        let written = world.disk_image(machine)?;
        world.kill(machine);
        assert_eq!(world.disk_image(machine)?, written);
        world.cut_power(machine)?;
        let Image::Folder(left) = world.disk_image(machine)? else {
            panic!("a disk is a folder");
        };
        names.insert(left.len());
        let Some(Image::File(bytes)) = left.into_values().next() else {
            panic!("a file is lost");
        };
        contents.insert(String::from_utf8(bytes)?);
    }
    assert_eq!(Vec::from_iter(contents), ["old", "olde", "older"]);
    assert_eq!(Vec::from_iter(names), [1, 2]);
    Ok(())
}

#[test]
fn synced_files_are_not_kept_open_and_still_come_back_after_an_unsynced_removal() -> Result<()> {
    let mut world = World::new(0, ms(5))?;
    let (machine, log) = add(&mut world, "a", async |folder, log: Log<PathBuf>| {
        let paths = Vec::from_iter((0..100).map(|number| folder.join(number.to_string())));
        for path in &paths {
            std::fs::write(path, "synced")?;
            sync_data(&File::open(path)?)?;
        }
        sync_all(&File::open(&folder)?)?;
        paths.iter().try_for_each(std::fs::remove_file)?;
        log.lock().push(folder.join("..").canonicalize()?);
        Ok(())
    });
    world.run_for(ms(1_000))?;
    let parent = log.lock().remove(0);
    let open = std::fs::read_dir("/proc/self/fd")?.flat_map(|it| it?.path().read_link());
    assert!(open.filter(|it| it.starts_with(&parent)).count() <= 1);

    world.cut_power(machine)?;
    let Image::Folder(left) = world.disk_image(machine)? else {
        panic!("a disk is a folder");
    };
    assert!(!left.is_empty() && left.values().all(|it| *it == Image::File("synced".into())));
    Ok(())
}

#[test]
fn a_new_folder_does_not_pass_for_a_removed_one_that_was_synced() -> Result<()> {
    let mut world = World::new(0, ms(5))?;
    let (machine, _) = add(&mut world, "a", async |folder, _: Log<()>| {
        let [old, new] = ["old", "new"].map(|name| folder.join(name));
        std::fs::create_dir(&old)?;
        std::fs::write(old.join("file"), "")?;
        sync_all(&File::open(&old)?)?;
        std::fs::remove_dir_all(&old)?;
        // Most file systems give it the same inode.
        std::fs::create_dir(&new)?;
        Ok(sync_all(&File::open(&folder)?)?)
    });
    world.run_for(ms(1_000))?;
    let left = [("new".into(), Image::default())];
    assert!(world.synced_image(machine)? == Image::Folder(left.into()));
    Ok(())
}

#[test]
fn a_stalled_sync_holds_its_lock_and_a_kill_frees_all_that_threads_hold() -> Result<()> {
    let mut world = World::new(0, ms(5))?;
    let (machine, log) = add(&mut world, "a", async |folder, log: Log<&str>| {
        let (first, second) = (log.clone(), log.clone());
        thread::spawn("", move || {
            let mut log = first.lock();
            let _ = thread::catch_panic(|| sync_all(&File::open(folder)?));
            log.push("synced");
        })?;
        sleep(ms(10)).await;
        thread::spawn("", move || Condvar::default().wait(&mut second.lock()))?;
        Ok(spawn_blocking(move || log.lock().push("locked")).await?)
    });
    world.change_hardware(machine, |it| it.is_disk_stalled = true);
    world.run_for(ms(100))?;
    assert!(log.is_locked());
    world.kill(machine);
    assert_eq!(Arc::strong_count(&log), 2);
    assert!(!std::mem::take(&mut *log.lock()).contains(&"synced"));

    world.start(machine);
    world.run_for(ms(100))?;
    world.change_hardware(machine, |it| it.is_disk_stalled = false);
    world.run_for(ms(20))?;
    assert_eq!(*log.lock(), ["synced", "locked"]);
    Ok(())
}

#[test]
fn a_panic_fails_the_run_even_if_it_is_caught() -> Result<()> {
    let mut world = World::new(0, ms(5))?;
    add(&mut world, "a", async |_, _: Log<()>| {
        let survive = || _ = thread::catch_panic(|| panic!("planted"));
        Ok(thread::spawn("", survive)?)
    });
    let error = world.run_for(ms(10)).unwrap_err();
    assert!(error.to_string().contains("planted"), "{error}");
    Ok(())
}

#[test]
fn peers_hear_of_a_kill_but_not_of_a_cut_or_a_loss_of_power() -> Result<()> {
    let mut world = World::new(0, ms(1))?;
    let (server, _) = add(&mut world, "server", async |_, _: Log<()>| {
        let listener = TcpListener::bind(([0; 4], 80).into())?;
        let (mut stream, _) = listener.accept().await?;
        loop {
            stream.write_u8(1).await?;
            sleep(ms(100)).await;
        }
    });
    world.step()?;
    let (client, log) = add(&mut world, "client", async |_, log: Log<_>| {
        loop {
            let mut stream = TcpStream::connect(("server".into(), 80)).await?;
            while stream.read_u8().await.is_ok() {
                log.lock().push((elapsed().as_millis() / 50, "byte"));
            }
            log.lock().push((elapsed().as_millis() / 50, "closed"));
            sleep(ms(5)).await;
        }
    });
    world.run_for(ms(50))?;
    world.set_cut(server, client, Some(Cut::Silent));
    world.run_for(ms(100))?;
    world.set_cut(server, client, None);
    world.run_for(ms(10))?;
    world.cut_power(server)?;
    world.run_for(ms(350))?;
    world.start(server);
    world.run_for(ms(50))?;
    world.kill(server);
    let error = world.run_for(ms(20)).unwrap_err();
    assert!(format!("{error:#}").contains("refused"), "{error:#}");
    let events = ["byte", "byte", "closed", "byte", "closed"];
    assert_eq!(
        *log.lock(),
        Vec::from_iter([0, 3, 10, 10, 11].into_iter().zip(events))
    );
    Ok(())
}
