// The gates that Qibo knows with no definition, beyond the standard ones and those that Braket has too.

gate fswap c,q { h c; cx c,q; cx q,c; h q; }
gate csxdg c,q { h q; csdg c,q; h q; }
