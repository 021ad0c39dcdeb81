resources: [../zone]
nameSuffix: -b
labels:
  - {pairs: {zone: b}, includeTemplates: true}
patches:
  - target: {kind: StatefulSet}
    patch: |
      - {op: add, path: /spec/selector/matchLabels/zone, value: b}
      - {op: add, path: /spec/template/spec/nodeSelector, value: {topology.kubernetes.io/zone: ZONE-B}}
