apiVersion: v1
kind: Service
metadata:
  name: {{ quote .Values.cluster.service }}
  labels: {{- include "picket.labels" . | nindent 4 }}
    picket/service: nodes
spec:
  clusterIP: None
  # Nodes become ready only by reaching each other.
  publishNotReadyAddresses: true
  selector: {{- include "picket.labels" . | nindent 4 }}
  ports:
    - {name: metrics, port: 9400, targetPort: metrics}
---
# The ready gateways, for a load balancer that ends TLS.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Values.cluster.service }}-gateways
  labels: {{- include "picket.labels" . | nindent 4 }}
spec:
  selector: {{- include "picket.labels" . | nindent 4 }}
    app.kubernetes.io/component: gateway
  ports:
    - {name: https, port: 7400, targetPort: api, appProtocol: https}
