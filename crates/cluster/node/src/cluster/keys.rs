//! The cluster's keys: one for its nodes and one for its clients, signed by an authority whose
//! own key is thrown away.

use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::KeyUsagePurpose::{CrlSign, DigitalSignature, KeyCertSign};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use regraft_runtime::time::wall_clock;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, NamedGroup, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use super::{ClusterError, write_private};

/// The ALPN name of this version of the wire protocol.
pub(crate) const PROTOCOL: &[u8] = b"regraft/12";
/// The same, on a connection that carries only control's calls.
pub(crate) const CONTROL_PROTOCOL: &[u8] = b"regraft/12 control";
const AUTHORITY_FILE: &str = "ca.pem";
/// The start of 2026. No key was made before.
const EARLIEST_TIME: Duration = Duration::from_secs(1_767_225_600);

/// The time by which keys are judged. A machine whose clock has fallen back to 1970 would find
/// that none is valid yet.
#[derive(Debug)]
struct KeyClock(fn() -> SystemTime);

impl TimeProvider for KeyClock {
    fn current_time(&self) -> Option<UnixTime> {
        let now = self.0().duration_since(SystemTime::UNIX_EPOCH);
        let now = now.unwrap_or_default().max(EARLIEST_TIME);
        Some(UnixTime::since_unix_epoch(now))
    }
}

/// Which of the cluster's two keys a process holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// May serve, and may speak as a replica.
    Node,
    /// May only make requests.
    Client,
}

impl Role {
    fn file_name(self) -> &'static str {
        match self {
            Role::Node => "node.pem",
            Role::Client => "client.pem",
        }
    }

    fn certificate_name(self) -> &'static str {
        match self {
            Role::Node => "node.regraft",
            Role::Client => "client.regraft",
        }
    }
}

type NewKey = fn() -> Result<KeyPair, rcgen::Error>;

/// Writes a fresh set of keys into `dir`. With the default curve, P-384, a handshake takes ten times as long,
/// and a new leader makes one with every node.
pub(super) fn generate(dir: &Path) -> Result<(), ClusterError> {
    generate_with(dir, || {
        KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
    })
}

/// The same, with each key made by `new_key`.
pub(crate) fn generate_with(dir: &Path, new_key: NewKey) -> Result<(), ClusterError> {
    let mut folder = std::fs::DirBuilder::new();
    if let Some(parent) = dir.parent() {
        (folder.recursive(true).create(parent)).map_err(|e| ClusterError::at(parent, e))?;
    }
    (folder.mode(0o700).create(dir)).map_err(|e| ClusterError::at(dir, e))?;
    for (name, text) in key_files(new_key).map_err(|e| ClusterError::at(dir, e))? {
        let path = dir.join(name);
        write_private(&path, text.as_bytes()).map_err(|e| ClusterError::at(&path, e))?;
    }
    super::token::issue(dir).map_err(|e| ClusterError::at(dir, e))
}

fn key_files(new_key: NewKey) -> Result<Vec<(&'static str, String)>, rcgen::Error> {
    let mut params = CertificateParams::default();
    params
        .distinguished_name
        .push(DnType::CommonName, "regraft cluster");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyCertSign, CrlSign];
    let authority = CertifiedIssuer::self_signed(params, new_key()?)?;
    let mut files = vec![(AUTHORITY_FILE, authority.pem())];
    for (role, uses) in [
        (Role::Node, vec![ServerAuth, ClientAuth]),
        (Role::Client, vec![ClientAuth]),
    ] {
        let mut params = CertificateParams::new([role.certificate_name().to_owned()])?;
        params
            .distinguished_name
            .push(DnType::CommonName, role.certificate_name());
        params.extended_key_usages = uses;
        params.key_usages = vec![DigitalSignature];
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let certificate = params.signed_by(&key, &authority)?;
        files.push((role.file_name(), certificate.pem() + &key.serialize_pem()));
    }
    Ok(files)
}

/// One role's key, ready for mutual TLS in either direction.
#[derive(Clone)]
pub(crate) struct Keys {
    /// Only a holder of the key can know it.
    pub secret: [u8; 16],
    certificate: CertificateDer<'static>,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Keys {
    pub(super) fn load(dir: &Path, role: Role) -> Result<Self, ClusterError> {
        Self::load_with(dir, role, KeyClock(wall_clock))
    }

    fn load_with(dir: &Path, role: Role, clock: KeyClock) -> Result<Self, ClusterError> {
        let path = dir.join(AUTHORITY_FILE);
        let authority =
            CertificateDer::from_pem_file(&path).map_err(|e| ClusterError::at(&path, e))?;
        let mut roots = RootCertStore::empty();
        roots
            .add(authority)
            .map_err(|e| ClusterError::at(&path, e))?;
        let path = dir.join(role.file_name());
        Self::configure(Arc::new(roots), &path, Arc::new(clock))
            .map_err(|e| ClusterError::at(&path, e))
    }

    fn configure(
        roots: Arc<RootCertStore>,
        path: &Path,
        clock: Arc<KeyClock>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let certificate = CertificateDer::from_pem_file(path)?;
        let key = PrivateKeyDer::from_pem_file(path)?;
        let secret = blake3::derive_key("regraft index seal", key.secret_der());
        #[allow(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but builds in seconds"
        )]
        let provider = rustls::crypto::ring::default_provider();
        // Here too a node would choose P-384, if that were offered.
        let mut offer = provider.clone();
        (offer.kx_groups).retain(|it| it.name() == NamedGroup::X25519);
        let provider = Arc::new(provider);
        let mut client = ClientConfig::builder_with_details(offer.into(), clock.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        client.alpn_protocols = vec![PROTOCOL.to_vec()];
        client.resumption = rustls::client::Resumption::disabled();
        let mut server = ServerConfig::builder_with_details(provider.clone(), clock)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(
                WebPkiClientVerifier::builder_with_provider(roots, provider).build()?,
            )
            .with_single_cert(vec![certificate.clone()], key)?;
        server.alpn_protocols = Vec::from([PROTOCOL, CONTROL_PROTOCOL, b"http/1.1"].map(Vec::from));
        server.send_tls13_tickets = 0;
        Ok(Self {
            secret: *secret.first_chunk().expect("a hash has 32 bytes"),
            certificate,
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
        })
    }

    /// The same, whose connections say that they are control's.
    pub fn for_control(&self) -> Self {
        let mut client = ClientConfig::clone(self.connector.config());
        client.alpn_protocols = vec![CONTROL_PROTOCOL.to_vec()];
        Self {
            connector: Arc::new(client).into(),
            ..self.clone()
        }
    }

    /// Shakes hands with a node.
    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> std::io::Result<client::TlsStream<S>> {
        let name =
            ServerName::try_from(Role::Node.certificate_name()).map_err(std::io::Error::other)?;
        self.connector.connect(name, socket).await
    }

    /// Shakes hands with a caller, and tells which key it showed. Only for the nodes' own keys.
    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> std::io::Result<(server::TlsStream<S>, Role)> {
        let stream = self.acceptor.accept(socket).await?;
        let shown = stream
            .get_ref()
            .1
            .peer_certificates()
            .and_then(<[_]>::first);
        let role = if shown == Some(&self.certificate) {
            Role::Node
        } else {
            Role::Client
        };
        Ok((stream, role))
    }
}

#[cfg(test)]
mod handshakes;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "a key is still accepted after a century")]
    #[allow(deprecated, reason = "the provider that nodes use")]
    fn known_issue_keys_never_expire() {
        let files = key_files(KeyPair::generate).unwrap();
        let certificate = |name| {
            let (_, text) = files.iter().find(|(file, _)| *file == name).unwrap();
            CertificateDer::from_pem_slice(text.as_bytes()).unwrap()
        };
        let mut roots = RootCertStore::empty();
        roots.add(certificate(AUTHORITY_FILE)).unwrap();
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider);
        let (verifier, key) = (verifier.build().unwrap(), certificate("client.pem"));
        let is_accepted_after = |days: u64| {
            let time = Duration::from_secs(UnixTime::now().as_secs() + days * 86_400);
            (verifier.verify_client_cert(&key, &[], UnixTime::since_unix_epoch(time))).is_ok()
        };
        assert!(is_accepted_after(0));
        assert!(
            !is_accepted_after(36_500),
            "a key is still accepted after a century"
        );
    }
}
