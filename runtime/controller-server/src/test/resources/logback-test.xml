<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%d{HH:mm:ss.SSS} [%thread] %-5level %logger{0} %msg%n%ex{3}</pattern></encoder>
  </appender>
  <logger name="org.apache.ratis" level="${ratis.level:-OFF}"/>
  <root level="${test.level:-ERROR}"><appender-ref ref="console"/></root>
</configuration>
