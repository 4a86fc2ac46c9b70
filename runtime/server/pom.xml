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
  <artifactId>chainlog-server</artifactId>
  <description>The entry points and the configuration of node and controller processes.</description>
  <dependencies>
    <dependency>
      <groupId>io.chainlog</groupId>
      <artifactId>chainlog-node-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.chainlog</groupId>
      <artifactId>chainlog-controller-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
