//! The hosts file that `cluster init` reads: one machine a line.

use regraft_circuit::list_items;

use super::{ClusterError, DEFAULT_PORT, Member};

/// Reads lines of the form `HOST[:PORT] [name=NAME] [machine=NAME] [zone=NAME] [store=no] [search=no] [threads=N]`.
/// `#` starts a comment, and an IPv6 address goes in brackets.
pub fn parse_hosts(text: &str) -> Result<Vec<Member>, ClusterError> {
    let member = |(line, number)| {
        parse_member(line).map_err(|e| ClusterError::Nodes(format!("line {number}: {e}")))
    };
    list_items(text).map(member).collect()
}

fn parse_member(line: &str) -> Result<Member, String> {
    let mut options = line.split_whitespace();
    let address = options.next().unwrap_or_default();
    let bad_address = || format!("{address:?} is not HOST or HOST:PORT");
    let (host, port) = super::address::split(address).ok_or_else(bad_address)?;
    let mut name = port.map_or(host.to_owned(), |port| format!("{host}-{port}"));
    let (mut store, mut search, mut threads) = (true, true, None);
    let (mut machine, mut zone) = (None, None);
    for option in options {
        match option.split_once('=') {
            Some(("name", value)) => name = value.to_owned(),
            Some(("machine", value)) if !value.is_empty() => machine = Some(value.to_owned()),
            Some(("zone", value)) if !value.is_empty() => zone = Some(value.to_owned()),
            Some(("store", value @ ("yes" | "no"))) => store = value == "yes",
            Some(("search", value @ ("yes" | "no"))) => search = value == "yes",
            Some(("threads", value)) => {
                threads = Some(value.parse().map_err(|e| format!("{option:?}: {e}"))?);
            }
            _ => {
                return Err(format!(
                    "{option:?} is not name=NAME, machine=NAME, zone=NAME, store=yes|no, \
                     search=yes|no or threads=N"
                ));
            }
        }
    }
    let port = port.unwrap_or(DEFAULT_PORT);
    Ok(Member {
        name: name.parse()?,
        host: host.to_owned(),
        port,
        machine,
        zone,
        store,
        search,
        threads,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_ports_options_and_comments() {
        let text =
            "\u{feff}# rack 1\r\na\n\nb:9000 store=no threads=3 # big\r[::1]:80 name=c search=no";
        let summary: Vec<_> = parse_hosts(text)
            .unwrap()
            .iter()
            .map(|m| {
                format!(
                    "{} {} {} {} {} {:?}",
                    m.name, m.host, m.port, m.store, m.search, m.threads
                )
            })
            .collect();
        assert_eq!(
            summary,
            [
                "a a 7411 true true None",
                "b-9000 b 9000 false true Some(3)",
                "c ::1 80 true false None"
            ]
        );
    }

    #[test]
    fn names_the_bad_line() {
        for bad in [
            "b:99999",
            "b:",
            ":80",
            "u@b:1",
            "b name=../x",
            "b store=maybe",
            "b threads=x",
        ] {
            let error = parse_hosts(&format!("a\n{bad}")).unwrap_err().to_string();
            assert!(error.starts_with("line 2: "), "{bad}: {error}");
        }
    }
}
