//! A client that also commands the world around it.

use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use regraft_client::remote::{self, BestReader, JobTerms, Named, Reading};
use regraft_client::{JobFiles, Options, Standing};
use regraft_control::Circuit;
use regraft_generate::{Family, Shape};
use regraft_node::testing::write_quick_keys;
use regraft_node::{Client, Cluster, DEFAULT_PORT, GroupSpec, Host, Member, Startup};
use regraft_owner::{Limit, Recipe};
use regraft_qasm::{Frame, write_qasm};
use regraft_report::Report;
use regraft_runtime::time::Instant;
use regraft_simulator::{Cut, Hardware, MachineId, World};
use regraft_store::GroupId;
use tokio::sync::oneshot;
use tokio::time::sleep;

pub const JOB: &str = "job";

type Order = Box<dyn FnOnce(&mut World, &[MachineId])>;

thread_local! {
    /// That of the node that only searches.
    static NODES_CLIENT: RefCell<Option<Client>> = const { RefCell::new(None) };
    /// Gives that node notice, and hears when it has left.
    static NOTICE: Cell<Option<oneshot::Sender<oneshot::Sender<()>>>> = const { Cell::new(None) };
}

/// See the module. Nodes go by their numbers. The last one only searches, and all others only store.
pub struct Script {
    pub client: Client,
    /// How many store. The client's own number is one above the searcher's.
    pub nodes: usize,
    cluster: Cluster,
    family: Family,
    /// What is submitted in place of one of that family.
    circuit: Option<regraft_circuit::Circuit>,
    disk: PathBuf,
    orders: Rc<RefCell<Vec<Order>>>,
}

pub fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

pub fn standing() -> Arc<Standing> {
    Standing::new(Instant::now()).into()
}

/// Frees a host, and with it the lock on its folder, when its process is killed.
struct FreeOnDrop {
    host: Host,
    searches: bool,
}

impl Drop for FreeOnDrop {
    fn drop(&mut self) {
        if self.searches {
            NODES_CLIENT.take();
            NOTICE.take();
        }
        self.host.dismantle();
    }
}

async fn node(cluster: Cluster, member: Member, disk: PathBuf) -> Result<()> {
    let threads = member.threads.unwrap_or(0);
    let startup = Startup {
        member,
        threads,
        import: None,
    };
    let host = Host::start_with(&cluster, &disk.join("data"), startup)?;
    let serving = regraft_service::serve(&host, threads)?;
    let _free = FreeOnDrop {
        host: host.clone(),
        searches: threads > 0,
    };
    if threads > 0 {
        NODES_CLIENT.set(Some(host.client()));
    }
    let (notice, noticed) = oneshot::channel();
    let _unused = if threads > 0 {
        NOTICE.replace(Some(notice))
    } else {
        Some(notice)
    };
    tokio::select! {
        biased;
        cause = host.stopped() => bail!("it has stopped: {cause}"),
        Ok(_has_left) = noticed => serving.leave(&host).await,
    }
    Ok(())
}

/// Runs `script` beside so many storing `nodes`.
pub fn run(seed: u64, nodes: usize, script: impl AsyncFn(Script) -> Result<()> + Copy + 'static) {
    run_repairing_after(seconds(20.0), (seed, nodes), script);
}

/// The same, with this `patience` for nodes that are down.
pub fn run_repairing_after(
    patience: Duration,
    (seed, nodes): (u64, usize),
    script: impl AsyncFn(Script) -> Result<()> + Copy + 'static,
) {
    let mut world = World::new(seed, seconds(0.005)).unwrap();
    write_quick_keys(world.shared_folder()).unwrap();
    let member = |number| Member {
        name: format!("n{number}").parse().unwrap(),
        host: format!("n{number}"),
        port: DEFAULT_PORT,
        machine: None,
        zone: None,
        store: number < nodes,
        search: number == nodes,
        threads: (number == nodes).then_some(1),
    };
    let cluster = Cluster::plan(
        world.shared_folder(),
        (0..=nodes).map(member).collect(),
        false,
    )
    .unwrap()
    .repairing_after(Some(patience));
    cluster.write().unwrap();
    let hardware = Hardware {
        tries_per_ms: 2,
        ..Hardware::default()
    };
    let mut machines = Vec::new();
    for member in cluster.members() {
        let (cluster, own) = (cluster.clone(), member.clone());
        let program = move |disk| node(cluster.clone(), own.clone(), disk);
        machines.push(world.add(&member.host, hardware, program).unwrap());
    }
    let (orders, is_done) = (
        Rc::<RefCell<Vec<Order>>>::default(),
        Rc::new(Cell::new(false)),
    );
    let shared = (cluster, orders.clone(), is_done.clone());
    let program = move |disk| {
        let (cluster, orders, is_done) = shared.clone();
        async move {
            let client = Client::connect(&cluster)?.with_patience(seconds(10.0));
            let voters = if nodes == 8 { 7 } else { nodes.min(9) };
            while !(client.overview().await)
                .is_ok_and(|it| it.nodes.len() > nodes && it.voters.len() >= voters)
            {
                sleep(seconds(0.2)).await;
            }
            script(Script {
                client,
                nodes,
                cluster,
                family: Family::Mixed,
                circuit: None,
                disk,
                orders,
            })
            .await?;
            is_done.set(true);
            Ok(())
        }
    };
    machines.push(world.add("client", hardware, program).unwrap());
    while !is_done.get() {
        assert!(world.elapsed() < seconds(300.0), "seed {seed} hangs");
        match world.step() {
            Err(error) if !error.to_string().contains("a planted bug") => {
                panic!("seed {seed}: {error:#}")
            }
            _ => orders
                .take()
                .into_iter()
                .for_each(|it| it(&mut world, &machines)),
        }
    }
}

fn number(name: &str) -> usize {
    name[1..].parse().unwrap()
}

impl Script {
    /// A client with a node's key, which may speak as an owner. There is only one.
    pub fn nodes_client(&self) -> Client {
        NODES_CLIENT.take().unwrap()
    }

    /// Does to the node that searches what SIGTERM does, and returns when it has left.
    pub async fn give_notice(&self) {
        let (leaving, left) = oneshot::channel();
        NOTICE.take().unwrap().send(leaving).unwrap();
        left.await.unwrap_err();
    }

    /// Does `work` to the machine of `node`, between two steps, and starts it again if that has ended its process.
    pub async fn order<T: 'static>(
        &self,
        node: usize,
        work: impl FnOnce(&mut World, MachineId) -> T + 'static,
    ) -> T {
        let (done, outcome) = oneshot::channel();
        let order = move |world: &mut World, all: &[MachineId]| {
            _ = done.send(work(world, all[node]));
            world.start(all[node]);
        };
        self.orders.borrow_mut().push(Box::new(order));
        outcome.await.unwrap()
    }

    /// Does `work` to the machines of all storing nodes between two steps, and starts those that it has ended.
    pub async fn order_all<T: 'static>(
        &self,
        mut work: impl FnMut(&mut World, usize, MachineId) -> T + 'static,
    ) -> Vec<T> {
        let ((done, outcome), nodes) = (oneshot::channel(), self.nodes);
        let order = move |world: &mut World, all: &[MachineId]| {
            _ = done.send(Vec::from_iter(
                (0..nodes).map(|it| work(world, it, all[it])),
            ));
            all[..nodes].iter().for_each(|&it| world.start(it));
        };
        self.orders.borrow_mut().push(Box::new(order));
        outcome.await.ok().unwrap()
    }

    /// Ends the process of `node` for good. Its machine closes its connections.
    pub fn kill(&self, node: usize) {
        (self.orders.borrow_mut()).push(Box::new(move |world, all| world.kill(all[node])));
    }

    pub fn set_paused(&self, nodes: &[usize], is_paused: bool) {
        for &node in nodes {
            (self.orders.borrow_mut()).push(Box::new(move |world, all| {
                world.set_paused(all[node], is_paused)
            }));
        }
    }

    /// Cuts `side` off from all other machines, and heals any other cut.
    pub fn part(&self, side: &[usize]) {
        let side = side.to_vec();
        self.orders.borrow_mut().push(Box::new(move |world, all| {
            for (a, b) in (0..all.len()).flat_map(|a| (0..a).map(move |b| (a, b))) {
                let cut = (side.contains(&a) != side.contains(&b)).then_some(Cut::Silent);
                world.set_cut(all[a], all[b], cut);
            }
        }));
    }

    /// Cuts each of `these` off from each of `those`. Other links stay as they are.
    pub fn cut(&self, these: &[usize], those: &[usize]) {
        let (these, those) = (these.to_vec(), those.to_vec());
        self.orders.borrow_mut().push(Box::new(move |world, all| {
            for (&a, &b) in these.iter().flat_map(|a| those.iter().map(move |b| (a, b))) {
                if a != b {
                    world.set_cut(all[a], all[b], Some(Cut::Silent));
                }
            }
        }));
    }

    /// Leaves `node` no memory to check diffs in.
    pub fn fill_memory(&self, node: usize) {
        self.orders.borrow_mut().push(Box::new(move |world, all| {
            world.change_hardware(all[node], |it| it.resident_bytes = it.limit_bytes)
        }));
    }

    /// Gives the client no processor for some `time`.
    pub fn starve(&self, time: Duration) {
        let client = self.nodes + 1;
        self.orders.borrow_mut().push(Box::new(move |world, all| {
            world.set_paused(all[client], true);
            world.run_for(time).unwrap();
            world.set_paused(all[client], false);
        }));
    }

    /// The same, as a new process that has yet to connect.
    pub fn reconnected(self) -> Result<Self> {
        let client = Client::connect(&self.cluster)?.with_patience(self.client.patience());
        Ok(Self { client, ..self })
    }

    /// The same, for jobs whose circuit is of this `family`.
    pub fn with_family(self, family: Family) -> Self {
        Self { family, ..self }
    }

    /// The same, for jobs of this `circuit`.
    pub fn with_circuit(self, circuit: regraft_circuit::Circuit) -> Self {
        let circuit = Some(circuit);
        Self { circuit, ..self }
    }

    /// Of a file on the client's disk.
    pub fn path(&self, name: &str) -> PathBuf {
        self.disk.join(name)
    }

    /// Writes the one circuit of the job.
    fn job(&self) -> Result<(PathBuf, JobTerms)> {
        let recipe = regraft_generate::Recipe {
            family: self.family,
            shape: Shape::NonRepeating,
            gates: 600,
            qubits: Some(8),
            seed: 1,
        };
        let circuit = self.circuit.clone().map_or_else(|| recipe.build(), Ok)?;
        let (input, mut text) = (self.disk.join("a.qasm"), Vec::new());
        let gates = regraft_job::builtin::checker().library().gate_set();
        write_qasm(&Frame::plain(circuit.wires), &circuit, gates, &mut text)?;
        std::fs::write(&input, text)?;
        let terms = JobTerms {
            id: Some(JOB.into()),
            ..JobTerms::default()
        };
        Ok((input, terms))
    }

    pub async fn submit(&self, time_s: f64) -> Result<()> {
        self.submit_by(Recipe::default(), time_s).await
    }

    pub async fn submit_by(&self, recipe: Recipe, time_s: f64) -> Result<()> {
        self.submit_as(JOB, None, recipe, time_s).await
    }

    /// Submits the job `id`, which may start `from` another.
    pub async fn submit_as(
        &self,
        id: &str,
        from: Option<&str>,
        recipe: Recipe,
        time_s: f64,
    ) -> Result<()> {
        let (input, mut terms) = self.job()?;
        terms.id = Some(id.into());
        let batch = remote::Batch {
            inputs: vec![input],
            recipe,
            time: seconds(time_s),
            from: from.map(PathBuf::from),
            terms,
        };
        remote::submit(&self.client, batch, standing())
            .await
            .map(drop)
    }

    /// Runs `optimize` on one circuit.
    pub async fn optimize(&self, time_s: f64, regions: u32) -> Result<Report> {
        self.optimize_with(standing(), time_s, regions).await
    }

    /// The same, which its `standing` may interrupt.
    pub async fn optimize_with(
        &self,
        standing: Arc<Standing>,
        time_s: f64,
        regions: u32,
    ) -> Result<Report> {
        let recipe = Recipe {
            regions: Some(regions),
            ..Recipe::default()
        };
        self.optimize_by(standing, recipe, time_s).await
    }

    pub async fn optimize_by(
        &self,
        standing: Arc<Standing>,
        recipe: Recipe,
        time_s: f64,
    ) -> Result<Report> {
        let (input, terms) = self.job()?;
        let options = Options {
            inputs: vec![input],
            out: self.disk.join("out"),
            recipe,
            limit: Limit::Time(seconds(time_s)),
            threads: 2,
            from: None,
            rewrites: None,
            force: false,
        };
        remote::optimize(&self.client, (options, terms), standing).await
    }

    /// Waits for the job, and fetches it.
    pub async fn fetch(&self) -> Result<Report> {
        remote::wait(&self.client, JOB, &standing()).await?;
        self.fetch_now("fetched").await
    }

    /// Fetches what the job has so far, into the folder `out`.
    pub async fn fetch_now(&self, out: &str) -> Result<Report> {
        let out = self.disk.join(out);
        remote::fetch(
            &self.client,
            JOB,
            &JobFiles::default(),
            (&out, false),
            standing(),
        )
        .await
    }

    /// Control's word on the circuit, once that `holds`.
    pub async fn until(&self, holds: impl Fn(&Circuit) -> bool) -> Circuit {
        loop {
            match self.client.control().job(JOB).await {
                Ok((_, mut job)) if holds(&job.circuits[0]) => return job.circuits.remove(0),
                _ => sleep(seconds(0.1)).await,
            }
        }
    }

    pub async fn gained(&self) -> Circuit {
        self.until(|it| it.best.is_some()).await
    }

    pub async fn owner(&self) -> Result<usize> {
        let details = remote::job(&self.client, JOB).await?.details.unwrap();
        Ok(number(details[0].owner.as_ref().unwrap()))
    }

    pub async fn leader(&self) -> Result<usize> {
        let contact = self.client.overview().await?.leader;
        Ok(number(regraft_controller::split_contact(&contact).0))
    }

    pub async fn replicas(&self, group: GroupId) -> Result<Vec<usize>> {
        let spec = self.client.locate(group).await?;
        Ok(spec.replicas.iter().map(|it| number(it.as_str())).collect())
    }

    /// Five of nine voters, with as few of those to be `spared` as can be, and least of all the last of them.
    pub fn most_voters(&self, spared: &[usize]) -> Vec<usize> {
        let mut voters = Vec::from_iter(0..self.nodes);
        voters.sort_by_key(|voter| spared.iter().rposition(|it| it == voter));
        voters[..5].to_vec()
    }

    /// What `store best` shows in a new process.
    pub async fn best(&self, group: &GroupSpec) -> Result<Reading> {
        let (client, named) = (Client::connect(&self.cluster)?, Named::Group(group.clone()));
        let patience = seconds(5.0);
        Ok(
            BestReader::new(&client.with_patience(patience), named, patience)
                .read()
                .await
                .0,
        )
    }
}
