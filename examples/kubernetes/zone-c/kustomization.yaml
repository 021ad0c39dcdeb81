resources: [../zone]
nameSuffix: -c
labels:
  - {pairs: {zone: c}, includeTemplates: true}
patches:
  - target: {kind: StatefulSet}
    patch: |
      - {op: add, path: /spec/selector/matchLabels/zone, value: c}
      - {op: add, path: /spec/template/spec/nodeSelector, value: {topology.kubernetes.io/zone: ZONE-C}}
