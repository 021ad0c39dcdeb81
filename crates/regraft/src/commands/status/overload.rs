//! Names the nodes whose cores do not keep up.

use regraft_job::protocol::LAG_READING;
use regraft_node::NodeStatus;

use super::advice::{Advice, remark};
use super::samples::Samples;
use super::survey::Survey;

/// A node is overloaded if both of its samples show so much lag.
const OVERLOAD_SECONDS: f64 = 0.2;
const MOST_NAMES: usize = 5;

fn lag_seconds(status: &NodeStatus) -> f64 {
    let reading = status.readings.iter().find(|it| it.name == LAG_READING);
    reading.map_or(0.0, |it| it.value)
}

fn lag_of(samples: &Samples) -> f64 {
    lag_seconds(&samples.before).min(lag_seconds(&samples.after))
}

/// Whether the node `name` answers, and is one that [`advice`] is about.
pub fn is_overloaded(survey: &Survey, name: &str) -> bool {
    (survey.samples(name)).is_some_and(|it| lag_of(it) >= OVERLOAD_SECONDS)
}

pub fn advice(survey: &Survey) -> Option<Advice> {
    let lags = survey
        .nodes
        .iter()
        .filter_map(|node| Some((node.name.as_str(), lag_of(node.samples.as_ref().ok()?))));
    words(lags.collect()).map(remark)
}

fn words(mut lags: Vec<(&str, f64)>) -> Option<String> {
    lags.retain(|it| it.1 >= OVERLOAD_SECONDS);
    lags.sort_by(|a, b| b.1.total_cmp(&a.1));
    let worst = lags.first()?.1;
    let mut names = Vec::from_iter(lags.iter().take(MOST_NAMES).map(|it| it.0)).join(", ");
    if lags.len() > MOST_NAMES {
        names += &format!(" and {} more", lags.len() - MOST_NAMES);
    }
    Some(format!(
        "overload on {names}: work waits up to {worst:.1} s for a core, so jobs gain less. Add cores or storing nodes, or stop other programs there"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_nodes_that_lag_are_named_and_the_worst_first() {
        assert_eq!(words(vec![("a", 0.01)]), None);
        let text = words(vec![("a", 0.3), ("b", 0.0), ("c", 1.5)]).unwrap();
        assert!(text.starts_with("overload on c, a: work waits up to 1.5 s"));
    }
}
