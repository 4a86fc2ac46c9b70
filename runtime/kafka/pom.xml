<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.chainlog</groupId>
    <artifactId>chainlog-parent</artifactId>
    <version>1.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>chainlog-kafka</artifactId>
  <description>A gateway for clients of Apache Kafka's protocol.</description>

  <dependencies>
    <dependency>
      <groupId>io.chainlog</groupId>
      <artifactId>chainlog-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.chainlog</groupId>
      <artifactId>chainlog-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Its message and record classes are not a stable API, so only this module uses them. -->
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
    </dependency>
    <dependency>
      <groupId>org.xerial.snappy</groupId>
      <artifactId>snappy-java</artifactId>
      <version>1.1.10.7</version>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
