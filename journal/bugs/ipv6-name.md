# A node whose host name has only an IPv6 address could not be reached

**Found by** a tester of the operator's tools.

**How it showed.** The node ran, and `status` showed it as down.

**Cause.** A node that is known by a name always listened on IPv4.

**Fix.** It looks its name up when it starts, and listens on IPv6 if that is the only way in.

**Cost.** One look-up at the start. A name that does not resolve then is taken for IPv4.

**Test.** `a_host_with_only_an_ipv6_address_listens_on_ipv6`.
