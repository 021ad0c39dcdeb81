resources: [../zone]
nameSuffix: -a
labels:
  - {pairs: {zone: a}, includeTemplates: true}
patches:
  - target: {kind: StatefulSet}
    patch: |
      - {op: add, path: /spec/selector/matchLabels/zone, value: a}
      - {op: add, path: /spec/template/spec/nodeSelector, value: {topology.kubernetes.io/zone: ZONE-A}}
