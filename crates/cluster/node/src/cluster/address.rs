//! Where a node is reached.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A host name or IP address, and a port. It is written `HOST:PORT`, with an IPv6 address in brackets.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address {
    /// Without brackets.
    pub host: String,
    /// Above zero.
    pub port: u16,
}

/// Reads `HOST` or `HOST:PORT`.
pub(super) fn split(text: &str) -> Option<(&str, Option<u16>)> {
    let authority: hyper::http::uri::Authority = text.parse().ok()?;
    let host = text.get(..authority.host().len())?.trim_matches(['[', ']']);
    let port = authority.port_u16();
    let is_whole = port.is_some() || authority.host() == text;
    (is_whole && !text.contains('@') && !host.is_empty()).then_some((host, port))
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match split(text) {
            Some((host, Some(port @ 1..))) => Ok(Self {
                host: host.into(),
                port,
            }),
            _ => Err(format!("{text:?} is not HOST:PORT")),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.host.contains(':') {
            true => write!(f, "[{}]:{}", self.host, self.port),
            false => write!(f, "{}:{}", self.host, self.port),
        }
    }
}
