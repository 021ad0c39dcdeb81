//! One node's folder, which holds `pid`, `log` and `data`, and the process that runs in it.
//!
//! A node's standard input is its `pid` file, locked. The lock lasts exactly as long as the process.
//! Where the system shows which files a process has open, the number in the file is only a hint.

use std::fs::{self, File, TryLockError};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use regraft_node::{Cluster, NodeName};

const SHOWS_OPEN_FILES: bool = cfg!(target_os = "linux");

pub struct NodeFolder {
    pub name: NodeName,
    path: PathBuf,
}

impl NodeFolder {
    pub fn new(dir: &Path, name: &NodeName) -> Self {
        Self {
            name: name.clone(),
            path: dir.join(name.as_str()),
        }
    }

    pub fn log(&self) -> PathBuf {
        self.path.join("log")
    }

    /// Whether a node has ever run here.
    pub fn has_data(&self) -> bool {
        self.path.join("data/groups").exists()
    }

    /// Whether a node that `cluster up` started is running here.
    pub fn is_running(&self) -> anyhow::Result<bool> {
        let is_locked = self.path.join("pid").try_exists()? && self.claim()?.is_none();
        Ok(is_locked || self.uprooted_process().is_some())
    }

    /// The locked `pid` file, unless the node is running.
    fn claim(&self) -> anyhow::Result<Option<File>> {
        fs::create_dir_all(&self.path)?;
        let file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(self.path.join("pid"))?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(cause)) => Err(cause.into()),
        }
    }

    /// Starts the node, unless it is running.
    pub fn start(&self, cluster: &Cluster) -> anyhow::Result<Option<Child>> {
        let is_down = |_: &File| self.uprooted_process().is_none();
        let Some(pid_file) = self.claim()?.filter(is_down) else {
            return Ok(None);
        };
        // First, so that a running node's file never names another process.
        pid_file.set_len(0)?;
        let log = File::options().append(true).create(true).open(self.log())?;
        let child = Command::new(std::env::current_exe()?)
            .args(["node", "--name", self.name.as_str(), "--cluster"])
            .arg(cluster.path())
            .arg("--data")
            .arg(self.path.join("data"))
            .stdin(pid_file.try_clone()?)
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .spawn()?;
        match self.name_process(child.id()) {
            Err(cause) if !SHOWS_OPEN_FILES => Err(cause.into()),
            _ => Ok(Some(child)),
        }
    }

    /// Writes the number of the node that was started here, unless it stands there. A full disk has no
    /// room for it until the node has given up its reserve.
    pub fn name_process(&self, process: u32) -> std::io::Result<()> {
        match self.named_process() {
            Some(named) if named == process => Ok(()),
            _ => fs::write(self.path.join("pid"), format!("{process}\n")),
        }
    }

    /// Whether `process` is a node with this folder's data, however it was started.
    pub fn is_served_by(&self, process: u32) -> bool {
        if !SHOWS_OPEN_FILES {
            let is_named = |named| named == process;
            return self.is_running().unwrap_or(false) && self.named_process().is_none_or(is_named);
        }
        let Ok(lock) = fs::canonicalize(self.path.join("data/lock")) else {
            return false;
        };
        let open = fs::read_dir(format!("/proc/{process}/fd")).into_iter();
        (open.flatten().flatten()).any(|file| fs::read_link(file.path()).is_ok_and(|it| it == lock))
    }

    fn named_process(&self) -> Option<u32> {
        let text = fs::read_to_string(self.path.join("pid")).ok()?;
        text.trim().parse().ok().filter(|&process| process > 1)
    }

    /// Whether the system shows that `process` is a node with the `pid` file as its input.
    pub fn has_started(&self, process: u32) -> bool {
        let pid_file = fs::canonicalize(self.path.join("pid"));
        pid_file.is_ok_and(|it| input_of_node(process) == Some(it))
    }

    /// The node that has the `pid` file as its input.
    fn process(&self) -> Option<u32> {
        if !SHOWS_OPEN_FILES {
            return self.named_process();
        }
        let is_it = |&process: &u32| self.has_started(process);
        let all = fs::read_dir("/proc").ok()?.flatten();
        let all = all.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        self.named_process().into_iter().chain(all).find(is_it)
    }

    /// The node that the `pid` file names, if that is a copy and the original has been removed, as by
    /// a move to another file system.
    fn uprooted_process(&self) -> Option<u32> {
        let process = self.named_process()?;
        let removed = Path::new(self.name.as_str()).join("pid (deleted)");
        (input_of_node(process)?.ends_with(removed)).then_some(process)
    }

    /// Kills the node if it can be found, or clears up after it. Tells whether it had gone already.
    /// A node has nothing to flush, and this ends a paused one too.
    pub fn stop(&self) -> anyhow::Result<bool> {
        let uprooted = self.uprooted_process();
        if let Some(_locked) = self.claim()?.filter(|_| uprooted.is_none()) {
            fs::remove_file(self.path.join("pid"))?;
            return Ok(true);
        }
        let Some(process) = uprooted.or_else(|| self.process()) else {
            return Ok(false);
        };
        match kill(Pid::from_raw(process.try_into()?), Signal::SIGKILL) {
            Ok(()) | Err(nix::Error::ESRCH) => Ok(false),
            Err(cause) => Err(cause.into()),
        }
    }

    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(self.log()).unwrap_or_default();
        let line = log.lines().last().unwrap_or("its log is empty");
        line.trim_start_matches("error: ").to_owned()
    }
}

/// The standard input of `process`, if that is a node and the system shows it.
fn input_of_node(process: u32) -> Option<PathBuf> {
    let is_node = |words: Vec<u8>| words.split(|&byte| byte == 0).nth(1) == Some(b"node");
    let input = fs::read_link(format!("/proc/{process}/fd/0")).ok();
    input.filter(|_| fs::read(format!("/proc/{process}/cmdline")).is_ok_and(is_node))
}
