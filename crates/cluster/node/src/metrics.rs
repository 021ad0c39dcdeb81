//! A node's status over HTTP: as Prometheus metrics, and as two probes that reveal nothing else.

use std::collections::BTreeMap;
use std::{fmt, io};

use hyper::header::CONTENT_TYPE;
use hyper::{Response, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use regraft_consensus::Role;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::{ControlStatus, GroupStatus, Host, NodeStatus, Reading};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What a caller may see.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Pages {
    Probes,
    All,
}

/// Answers for those `pages` on one connection.
pub(crate) async fn serve_http(
    host: &Host,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    pages: Pages,
) -> io::Result<()> {
    let respond = hyper::service::service_fn(|request| async move {
        let plain = |status, words: &str| Response::builder().status(status).body(words.to_owned());
        match request.uri().path() {
            "/healthz" => plain(StatusCode::OK, "ok\n"),
            "/readyz" if host.inspect().await.is_ready() && !host.is_alone().await => {
                plain(StatusCode::OK, "ready\n")
            }
            "/readyz" => plain(StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
            "/metrics" if pages == Pages::All => Response::builder()
                .header(CONTENT_TYPE, OPEN_METRICS)
                .body(render(host.inspect().await)),
            _ if pages == Pages::All => plain(StatusCode::NOT_FOUND, "try /metrics\n"),
            _ => plain(StatusCode::NOT_FOUND, "try /healthz or /readyz\n"),
        }
    });
    hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .serve_connection(TokioIo::new(stream), respond)
        .await
        .map_err(io::Error::other)
}

fn render(status: NodeStatus) -> String {
    let mut families: BTreeMap<String, Vec<Reading>> = BTreeMap::new();
    let stopped = status.stopped.keys().map(|&id| replica_ready(false).of(id));
    let groups = status.groups.iter().flat_map(group_readings).chain(stopped);
    for reading in node_readings(&status)
        .into_iter()
        .chain(control_readings(&status.control))
        .chain(groups)
        .chain(status.readings)
    {
        families
            .entry(reading.name.clone())
            .or_default()
            .push(reading);
    }
    let mut registry = Registry::with_prefix("regraft");
    registry.register_collector(Box::new(Families(families)));
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("a string never fills");
    page
}

#[rustfmt::skip]
fn node_readings(status: &NodeStatus) -> [Reading; 9] {
    [
        Reading::gauge("ready", "1 once all of the node's replicas have caught up.", status.is_ready().into()),
        Reading::gauge("stopped_replicas", "Replicas that cannot run.", status.stopped.len() as f64),
        Reading::gauge("uptime_seconds", "Time since the node started.", status.uptime_seconds),
        Reading::counter("cpu_seconds", "Processor time used.", status.cpu_seconds),
        Reading::gauge("memory_bytes", "Resident memory.", status.memory_bytes as f64),
        Reading::gauge("peak_memory_bytes", "The most resident memory so far.", status.peak_memory_bytes as f64),
        Reading::gauge("connections", "Open connections, in and out.", status.connections as f64),
        Reading::counter("sent_bytes", "Bytes sent, before encryption.", status.sent_bytes as f64),
        Reading::counter("received_bytes", "Bytes received, after decryption.", status.received_bytes as f64),
    ]
}

/// Only the leader has those of the whole cluster.
#[rustfmt::skip]
fn control_readings(ControlStatus { log, health, wanted_cores, .. }: &ControlStatus) -> Vec<Reading> {
    let votes = matches!(log.role, Role::Leader | Role::Follower);
    let mut readings = vec![
        Reading::gauge("control_leader", "1 if the node leads control.", (log.role == Role::Leader).into()),
        Reading::gauge("control_voter", "1 if it votes there, and has caught up.", votes.into()),
    ];
    readings.extend(health.iter().flat_map(|health| [
        Reading::gauge("control_voters", "Voters of control, up or not.", log.voters.len() as f64),
        Reading::gauge("control_term", "Rises with each election.", log.term as f64),
        Reading::gauge("short_groups", "Groups that lack a caught-up replica.", health.short_groups as f64),
        Reading::gauge("groups_without_majority", "Groups that cannot save.", health.groups_without_majority as f64),
        Reading::gauge("groups_in_one_zone", "Groups with most replicas in one zone.", health.groups_in_one_zone as f64),
        Reading::gauge("repairs", "Replicas that are being copied.", health.repairs as f64),
        Reading::gauge("wanted_cores", "Cores that the running jobs can keep busy.", *wanted_cores as f64),
        Reading::gauge("lacking_zones", "Zones with no storing node up.", health.lacking_zones.len() as f64),
    ]));
    readings
}

fn replica_ready(is_caught_up: bool) -> Reading {
    let help = "1 once the replica has caught up.";
    Reading::gauge("replica_ready", help, is_caught_up.into())
}

#[rustfmt::skip]
fn group_readings(group: &GroupStatus) -> impl Iterator<Item = Reading> {
    let stats = group.stats;
    let cost = |name, help, cost: Option<regraft_circuit::Cost>| {
        cost.map(|cost| Reading::gauge(name, help, cost.two_qubit as f64))
    };
    [
        replica_ready(group.is_caught_up()),
        Reading::counter("diffs_proposed", "Diffs that clients sent.", stats.proposed as f64),
        Reading::counter("diffs_duplicate", "Diffs sent that were held already.", stats.duplicate as f64),
        Reading::counter("diffs_saved", "Distinct saved diffs.", stats.saved as f64),
        Reading::counter("diffs_merged", "Saved diffs with two or more parents.", stats.merged as f64),
        Reading::counter("selections_saved", "Saved selections.", stats.selections as f64),
        Reading::counter("batches_invalid", "Batches refused as invalid.", stats.invalid as f64),
        Reading::counter("batches_pushed_back", "Batches refused for overload.", stats.pushed_back as f64),
        Reading::gauge("replica_stale", "Whether it has gone on without a peer.", u8::from(group.stale).into()),
        Reading::gauge("waiting_bytes", "Records that wait for a parent.", stats.waiting_bytes as f64),
        Reading::gauge("unsaved_bytes", "Log not yet known to be saved.", stats.unsaved_bytes as f64),
        Reading::gauge("disk_bytes", "Log and index on disk.", stats.disk_bytes as f64),
        Reading::gauge("damaged_bytes", "Log that is stepped over as damaged.", stats.damaged_bytes as f64),
        Reading::counter("corrected_bits", "Flipped bits corrected in the log.", stats.corrected_bits as f64),
    ]
    .into_iter()
    .chain(cost("input_cost", "Two-qubit cost of the input.", group.input_cost))
    .chain(cost("best_cost", "Two-qubit cost of the best saved selection.", group.cost()))
    .map(|reading| reading.of(group.id))
}

/// Readings by name; no list is empty.
#[derive(Debug)]
struct Families(BTreeMap<String, Vec<Reading>>);

impl Collector for Families {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, readings) in &self.0 {
            let Reading {
                help, is_counter, ..
            } = &readings[0];
            let kind = if *is_counter {
                MetricType::Counter
            } else {
                MetricType::Gauge
            };
            let mut family = encoder.encode_descriptor(name, help, None, kind)?;
            for reading in readings {
                let labels: Vec<_> = reading
                    .group
                    .iter()
                    .map(|id| ("group", id.to_string()))
                    .collect();
                let mut sample = family.encode_family(&labels)?;
                if *is_counter {
                    sample.encode_counter::<NoLabelSet, _, f64>(&reading.value, None)?;
                } else {
                    sample.encode_gauge(&reading.value)?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use regraft_store::GroupId;

    use super::*;

    #[test]
    fn a_stale_or_stopped_replica_is_not_ready_and_nor_is_its_node() {
        let id = GroupId([0; 16]);
        let readiness = |stale: Option<bool>| {
            let running = stale.map(|stale| GroupStatus {
                ready: true,
                stale,
                ..GroupStatus::opening(id)
            });
            let stopped = running.is_none().then(|| (id, "no room".to_owned()));
            let page = render(NodeStatus {
                joined: true,
                groups: running.into_iter().collect(),
                stopped: stopped.into_iter().collect(),
                ..NodeStatus::default()
            });
            ["regraft_ready", "regraft_replica_ready"].map(|name| {
                let line = page.lines().find(|line| line.starts_with(name)).unwrap();
                line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()
            })
        };
        assert_eq!(readiness(Some(false)), [1.0, 1.0]);
        assert_eq!(readiness(Some(true)), [0.0, 0.0]);
        assert_eq!(readiness(None), [0.0, 0.0]);
    }
}
