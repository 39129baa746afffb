{{- if .Values.monitoring.enabled }}
{{- $labels := merge (include "picket.labels" . | fromYaml) .Values.monitoring.labels | toJson }}
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ quote .Values.cluster.service }}
  labels: {{ $labels }}
spec:
  selector:
    matchLabels: {{- include "picket.labels" . | nindent 6 }}
      picket/service: nodes
  endpoints:
    - port: metrics
      interval: 10s
      relabelings:
        - {targetLabel: job, replacement: picket}
        - {targetLabel: node, sourceLabels: [__meta_kubernetes_pod_label_picket_node]}
        - {targetLabel: role, sourceLabels: [__meta_kubernetes_pod_label_app_kubernetes_io_component]}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ quote .Values.cluster.service }}
  labels: {{ $labels }}
spec: {{- .Files.Get "alerts.yml" | required "the chart's alerts.yml must be a link to packaging/alerts.yml" | nindent 2 }}
{{- end }}
